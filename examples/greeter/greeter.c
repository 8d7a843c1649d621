/* Joins a call, says hello, and leaves once the call has stored the greeting. */
#include <lanternhall/lanternhall.h>
#include <stdio.h>

static int fail(const char* why) {
  fprintf(stderr, "%s\n", why);
  return 1;
}

int main(int argc, char** argv) {
  if (argc != 3) return fail("usage: greeter-c INVITE NAME");
  lh_options options = lh_default_options();
  options.invite = argv[1];
  options.name = argv[2];
  lh_call* call = lh_open(&options);
  if (call == NULL) return fail(lh_error());

  lh_request(call, LH_CHAT, "hello");
  int status = 0;
  lh_event event;
  while (status == 0 && lh_next_event(call, &event, -1) == 1 && event.type != LH_EVENT_ACKED) {
    if (event.type == LH_EVENT_REFUSED || event.type == LH_EVENT_ENDED) status = fail(event.text);
  }
  lh_close(call);
  return status;
}
