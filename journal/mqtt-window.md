# Draining an MQTT broker while a write stalls

## The problem

A message is acknowledged only once it is durable. Mosquitto sends 20 unacknowledged messages, queues 1,000, and drops the rest. One message per detector and 30 s fills that in 1.5 s at 20,000 detectors.

## Options

| Option | Result |
|---|---|
| Acknowledge into memory during a stall | A crash then loses messages. |
| A spool file beside the store | A failover loses it, and a stalled disk stalls it too. |
| Save bursts while the readings are written | It shortens the usual stall, and not that of a disk or of the replicas. |
| MQTT 5 with a Receive Maximum of 1,000 | It is safe without further logic, and lasts 3 s. |
| MQTT 5 with 20,000 (chosen) | It lasts 30 s. The broker keeps each message until it is acknowledged, so nothing is less durable. |

A session of MQTT 3.1.1 continues under MQTT 5 with its queue. A broker that refuses or ignores the newer CONNECT gets the older one.

## Withheld messages

The first guess was that the window alone would do. Mosquitto 2.0.11 and 2.0.20 discard outgoing packets beyond the socket's buffer and `max_queued_messages`, and keep those messages in flight until the next connection.
Of 15,000 unacknowledged messages of 2 KB, a new connection got about 3,200, and then newer ones. With 100 bytes it got all. An old revision would so have arrived after a newer one, days later.

The subscription therefore takes no message after a skipped packet id, acknowledges the earlier ones, and connects again. A gap within a connection's first 500 messages is a real drop, which ends the repetition.
No gap shows that the end of a burst is missing, so a second of silence after 500 messages causes a new connection too. It replaces the old one without an offline time, and requests no retained messages.

## Cost

For 40,000 messages in 60 s, the source uses 11.4 to 12.7 s of CPU time instead of 7.1 to 7.4 s, in three runs side by side. The worker uses 29 to 32 s either way. Decoding the properties of MQTT 5 explains 0.8 s of that.

## Limits

- With a `max_queued_messages` under 500, a gap counts after 20 messages and 64 KB ([QT12](bugs/bug-qt12-short-queue-withholds-messages.md)). A broker that withholds earlier is not noticed.
- While no replica is connected, only the broker's queue counts. Mosquitto 2.0.11 counts the unacknowledged messages toward it.
