# The closing of a vote overtook ballots, and other orders their authors' requests

**Found by** a test from outside.

**How it showed.** A chair pasted a motion, voted and closed the vote. Her ballot was refused, and 2 to 1 was recorded as a tie. After an outage the closing also passed guests' earlier ballots, and it could pass its own opening. Other orders passed their authors' hands and notices of recording. In the other direction, a line could be stored ahead of its author's waiting `end` or limit on chat.

**Cause.** Orders have their own numbers so that they can pass chat, and nothing kept them from passing the other requests in chat's queue. Each new kind had fallen into the default lane.

**Fix.** The table in `entry_kind.cpp` states what each kind waits for. An author offers an order only once its earlier requests, other than chat and posts, are answered. Members still hold and obey the order meanwhile, and a flag tells the host to leave it to its author while the author answers. Before a host stores a closing, it asks every member whether a ballot is on its way (`LastCall`). A closing is signed only after its author's opening is stored. A line waits for its author's `end` or limit. [The design](../what-an-order-waits-for.md) says why these waits form no cycle.

**Cost.** A closing takes one more round trip, or 1.6 s if a member has just gone silent. An order behind its author's hand is stored after the chat ahead of that hand. Lines that a moderator writes after its own `end` are not shown, and are refused. Hosts and voters of 0.6.0 do not take part in the last call.

**Tests.** `stories/precedence_test.cpp`.
