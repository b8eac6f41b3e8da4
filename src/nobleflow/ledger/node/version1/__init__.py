"""The failover of cluster version 1, by Patroni and etcd. It runs only during an upgrade from release 0.5.0.

The release that drops version 1 deletes this package, its three ports in `Member`, and its fields in `NodeStatus`.
"""
