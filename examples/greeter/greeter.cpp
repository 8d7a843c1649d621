// Joins a call, says hello, and reports whom it hears. It leaves when somebody says "bye".
#include <lanternhall/call.h>

#include <iostream>
#include <set>

using Type = lanternhall::CallEvent::Type;

int main(int argc, char** argv) try {
  if (argc != 3) throw std::invalid_argument("usage: greeter INVITE NAME");
  lanternhall::Call call({.invite = argv[1], .name = argv[2]});
  const uint64_t hello = call.request(lanternhall::Action::kChat, "hello");

  bool greeted = false;  // chat from before the greeting is history
  std::set<std::string> heard;
  while (const auto event = call.next_event(std::chrono::milliseconds::max())) {
    if (event->type == Type::kAcked && event->request == hello) greeted = true;
    if (event->type == Type::kRefused && !greeted) throw std::runtime_error(event->text);
    if (event->type == Type::kAudio && heard.insert(event->name).second) {
      call.request(lanternhall::Action::kChat, "I hear " + event->name);
    }
    if (event->type == Type::kChat && greeted && event->text == "bye") call.leave();
    if (event->type != Type::kEnded || event->cause == lanternhall::CallCause::kMeetingEnded)
      continue;
    if (!event->text.empty()) throw std::runtime_error(event->text);
  }
  return 0;
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
