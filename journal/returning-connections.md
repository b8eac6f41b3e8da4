# Returning clients and workers

## The problem
When a router is killed, its clients and workers reach the others at once. Each client needs a TLS handshake, and the survivors are already busy. Near saturation,
[resumes got no response for 10 to 23 s](bugs/saturation-3-resumes-starve-after-crash.md).

## Decisions
| Change | Why |
|---|---|
| The read queue converts the other work to elapsed time | A batch lasts for a share of the other work. That work was measured in CPU time and the batch in elapsed time, so on half of a core the queue got half of its share. |
| New streams are refused while a connection has waited for 0.4 s, within 10 s of a failover | A new stream costs as much as three resumes, and the stream limit followed only 2 to 3 s after the crash. |
