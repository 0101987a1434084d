"""Pulls feeds from a URL, a directory or an MQTT broker.

The worker of a site's trainer starts `process` once for each pulled source. That process fetches
and parses, so a slow or malformed feed can delay nothing else. It sends each poll's readings to the
worker's ReadingService, and continues only once they are durable.

A puller is a generator of `Poll`s. Its consumer resumes it after it has stored the last one, and
only then does the puller remember an ETag or a file, or acknowledge a message. The process has no
files: a poll carries what the reading store is to keep for the source. After any restart it fetches
again, and the store ignores what it has already seen.

`DocumentReader.find_wait` decides for all kinds of source whether an input is finished.

Read tokens see problems, so a problem quotes no document, URL or header.
"""
