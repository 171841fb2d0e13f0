# Node settings for "seqstore server --config". docs/operations.md describes them.
# With nothing set, the node is a single-node cluster on 127.0.0.1:9200.

# Nodes with different cluster names refuse each other. Each node needs its own name.
#cluster.name: logs
#node.name: node-1

# Copies of a shard go to distinct racks and hosts, as far as there are enough.
#node.rack: rack-1

# Three or five nodes have the controller role. Every node lists them, with their transport ports.
#node.roles: [controller, data]
#cluster.controllers: [node-1@host-1:9300, node-2@host-2:9300, node-3@host-3:9300]

#path.data: /var/lib/seqstore

# An address other than loopback requires security; see docs/security.md.
#network.host: 0.0.0.0
#network.publish_host: host-1
#http.port: 9200
#transport.port: 9300
#security.directory: /etc/seqstore/security

# Snapshot repositories must be under this directory, which all nodes share; see docs/backup.md.
#path.repo: /mnt/backup

# For snapshot repositories in S3. Leave the endpoint out for AWS.
#s3.client.default.region: us-east-1
#s3.client.default.endpoint: https://s3.example.com
