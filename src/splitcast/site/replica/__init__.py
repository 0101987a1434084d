"""A replica of a site: the connections, stores and threads that drive `replication`."""
