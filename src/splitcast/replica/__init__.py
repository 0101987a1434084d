"""What a site's two processes do differently when the site has replicas.

In the server, `replica.Replica` is the `ForecastSource`, and `service` drives the protocol of the
package `replication`. In the worker, `role` is the `StepRole` and the `StepStore`, `command_writer`
proposes changes, and `stores` applies the committed ones. Every change is a command in one log.
`control` is how the command line reaches a running replica.
"""
