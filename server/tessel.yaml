# The settings of one Tessel server. The three servers of a site can share this
# file, and each be given its own --name, --data-dir and --api-listen.

# The same on every server and worker. Neither can change once there is data.
cluster: freight
site: yard

# This server: one of those below.
name: s1

# The site's founding servers, and where other servers and workers reach them.
servers:
  - {name: s1, address: "127.0.0.1:7421"}
  - {name: s2, address: "127.0.0.1:7422"}
  - {name: s3, address: "127.0.0.1:7423"}

# A relative path starts at this file's folder.
data_dir: data/s1

# gRPC and HTTP/JSON, for clients.
api_listen: 127.0.0.1:7411

# With no credential (`tessel cluster init` makes them) nobody is checked, so a
# server listens only on loopback unless this is true.
insecure_network: false

# Where the site keeps its backup: file:///FOLDER or s3://BUCKET/PREFIX. The
# status warns until this is set. For no backup, write none.
# archive: s3://tessel/terminals

log_level: info

# The outside systems that commitments of the built-in kind may call.
targets:
  crane:
    url: http://127.0.0.1:7400/move
    # Asked about a call that is in doubt.
    check_url: http://127.0.0.1:7400/check
    # A call with no answer after this long is in doubt.
    timeout: 20s
