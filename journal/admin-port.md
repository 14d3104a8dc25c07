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

Health checks need a token too, since no call may get in without one. A second token opens only metrics and
health, so that a load balancer's configuration cannot order a failover.
