# The image, and Kubernetes

## The problem

There was nothing to install but archives. Two things make a site harder than the usual StatefulSet: no restart may found it, and stopping a second server of three stops it.

## Building with no daemon

| Option | Result |
| --- | --- |
| A Dockerfile | It needs a daemon or buildah, and neither runs where CI does, so it would ship untried. |
| ko, or go-containerregistry | Well kept, but a large dependency for one layer. |
| **A script with tar and sha256sum** | An image is three small JSON files and a layer. Chosen. skopeo and umoci check it in the test, so its author is not its only reader. |

It is 32 MB. Times come from the commit, so a rebuild gives the same bytes. It shares its build with `deploy/release`.

## Making an eviction ask the site

A disruption budget can only count ready pods.

| Option | Result |
| --- | --- |
| Readiness is `/readyz` | The usual choice. But a server on a new disk is ready long before it has its history, so the next eviction would pass. |
| A `preStop` hook alone | It can only delay, for the grace period, which autoscalers cap. Two pods that are evicted together both find it safe. |
| An admission webhook | It could ask exactly, but is a service to run, with a certificate: most of an operator. |
| **Readiness is `/safe-to-stop`, startup is `/readyz`, and a hook** | Chosen. The cost: a healthy pod shows as not ready while another is down, and the Service must list such pods. |

The startup probe is needed because a server that is catching up is itself safe to stop, so an update would have gone straight on to the next.

Kubernetes 1.34.3's API server and controllers were run on loopback, with no kubelet, and each pod's readiness was set by hand:

| Pods 0, 1, 2 ready | Evict | Answer |
| --- | --- | --- |
| yes, yes, yes | 0 | Allowed; and then 1 is refused |
| no, no, yes (2 is behind) | 0, or 2 | Refused |
| no, no, no (2 is down) | 0 | Refused |
| no, yes, yes (only 0 is needed) | 0 | **Allowed** |

The last row is a hole that no budget closes: it lets an unready pod go while the others meet it. It comes about when one server alone has some history. Only the hook holds that eviction, for 8 min 30 s.

The image has no curl, so the hook is `tessel probe`. An HTTP hook that waits was the other choice, but it would have held one of the port's few connections for minutes.

## Every pair

It adds no behaviour to a site. `TestTheImagesOwnFilesRunASite` has TLS, a kill, a stop by `SIGTERM` as process 1, the hook while a server is away, and the loss of every data volume.

## Next

Run it under a real kubelet; docs/kubernetes.md lists what that would try for the first time. There is no manifest for workers, and no image for TypeScript apps.
