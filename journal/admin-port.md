# The admin port: cpp-httplib over our own streams

The admin port needs HTTP, for Prometheus and load balancers. It also needs a token, TLS, limits and a prompt
stop. All of the following was reasoned from the header of Debian's cpp-httplib 0.11.4; nothing was timed.

| Option | For | Against |
|---|---|---|
| The library with its own sockets | The least code | It sets `SO_REUSEPORT`, so two nodes can share a port. Its backlog is 5, its queue has no bound, and it has no limit on a whole request. It would be a second TLS set-up, and a way to the network outside `base` |
| Our own HTTP | Full control | A parser of untrusted input to write and keep |
| Binary calls on the peer port, with HTTP only for metrics | Reuses the peer protocol | Two servers, and no `curl` for operators |
| The library's parser over `base`'s `Stream` | One TLS set-up; our deadlines and limits; a connection can be cut | It calls the protected `process_request`, so a new version of the library may need a change |

We chose the last. The adapter is `http_stream.h`, and the client uses it too. One oddity remains: the library
streams no answer while it believes that it is not listening, so the server gives it a dummy descriptor.

A second token opens only the metrics, so that a monitor's configuration cannot order a failover.

## Health checks

At first these needed that token and TLS too. That had three costs:

- A cloud's load balancer cannot send a header.
- A new token failed a proxy's checks, which ends all sessions. So nodes kept the former token for one more reload.
- HAProxy must finish a check's handshake within its interval of 250 ms, so a pause of 0.8 s ended all sessions. A plain connection is accepted by the kernel meanwhile, and the answer then has 2 s.

They now need neither, and the former token is gone. A stranger learns only the node's state. A port of their own would have been one more setting, and one that the shard's record does not know.
The first byte tells a handshake from a plain request, in which no token counts.

A standby that holds queries back fails its check. Its lag in bytes would be the wrong measure: at peak, 32 MiB are a tenth of a second.
So it times an imagined query at the gate that real ones wait at, and fails beyond one second. With its link cut to 2 MB/s, none of 18 reads through HAProxy timed out.
