# permits-3: prompts under 16 KiB crashed every llama-server with smaller stacks

**Found by** an independent tester of the permits and close reports (a model).

**How it showed.** With thread stacks of 2 MiB, concurrent prompts of 15,000 letters crashed the servers without any
bound.

**Cause.** The permit's threshold assumed stacks of 8 MiB. The depth of the recursion depends on the longest word, not
on the request's size.

**Fix.** A request also needs a permit if an aligned block of 768 characters lies within one word, which finds every
word of 1,536. By extrapolation that covers stacks of 512 KiB; only 2 MiB was tested. A lower threshold on the size
would have serialized ordinary chats.

**Test.** `tests/unit/worker/test_long_requests.py`.

**Cost.** The leader, the registry and the worker each decode a request of 768 bytes to 16 KiB once more. A paragraph of
over 768 characters without whitespace may need a permit.
