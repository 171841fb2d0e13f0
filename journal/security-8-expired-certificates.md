# security-8: A cluster with expired certificates looked healthy

Open connections outlive a certificate. Health was green and `safe_to_stop` true, but a restarted node could not rejoin, even with a new
certificate, because it refused those of its peers. Renewing those needed a restart of each, so the renewal itself stopped the cluster.

| Question | Options | Choice |
|---|---|---|
| How files are reloaded | A file watcher; modification times; comparing the content | The content, every 2 s. It is four small files, and mounted secrets change by a swap of symbolic links. |
| What makes new files acceptable | Parsing them; a handshake in memory | The handshake. A copy replaces the files one by one, and a new key parses well beside the old certificate. |
| How `safe_to_stop` learns of other nodes | A field of the registration; a request | A request (type 132, only to nodes of 0.4.0). A registration would be outdated by a reload. |

A running node that does not answer that request makes the stop unsafe, since an expired certificate is one reason for it.

The host names are not checked at a reload: a single node may publish an address that its certificate lacks.

**Test.** `CertificateRenewalIT`.
