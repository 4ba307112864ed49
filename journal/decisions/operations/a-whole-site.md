# A chart and a cloud-init file for a whole site

## The problem

A firm that tried the product found no chart, no image for the gateway, and three traps for whoever writes them. Behind one proxy, two of three drains took the full 25 s and froze a viewer.
`--advertise` finds no address by itself. And a first relay stays unready alone, so a default StatefulSet never starts the second.

## The chart

| Choice | Why | Instead of |
|---|---|---|
| A load balancer for each relay, on a static address that the operator gives | The address and the name outlast the pod and its node | `hostNetwork`: the address is then the node's, so DNS must follow each move, and a pod that is not root cannot take port 443 |
| One StatefulSet for all zones | Kubernetes then replaces one relay at a time | One for each zone or relay, which could pin zones. `helm upgrade` would restart them all at once |
| Zones from the pod's own labels | No rights to the API, and no shell in the image | An init container that reads its node. That would work before Kubernetes 1.35, and needs a cluster-wide role and a second image |
| A settings file for each pod, chosen by `$(POD_NAME)` | The image has no shell | A script that works out the ordinal |
| `--peers`, and no NATS | The list is known, and relays talk directly anyway | A third port, and its own Service |
| Relays' Services publish addresses that are not ready | Peers, the authority and draining viewers must all reach a relay that is not ready | |
| A gateway's readiness is `/healthz` | kube-proxy deletes the UDP flows of an endpoint that is not serving (`CleanStaleEntries`). With `/readyz`, a gateway that filled up or began to drain would lose its SRT pilots | `/readyz`, which would spare newcomers a refused call |
| Secrets are the operator's own objects | Helm stores its values in the cluster, and people commit them | Values, or secrets that the chart makes up |

The schema checks each value's form. What is missing or contradictory is checked in a template, because a schema's errors cannot say what to do.

## The cloud-init file

One table names every machine, and each finds its row by its host name. So the file is the same everywhere, and asks no cloud's metadata service.
Settings go in the product's own files, so nothing has to be passed through. The set-up script can be run again, which is the upgrade.
A machine is a relay or a gateway, never both: they would need one port 80, and so one ACME account, and a gateway could then have a relay's name certified.

## Testing with no container engine

The tests give each pod or machine its own network, mounts and root, and turn Services into NAT rules. Calls to private addresses are dropped, so a picture proves the public ones.
That found a fault in [the rehearsal of a shared name](certificates.md).

| Tool | From | Takes |
|---|---|---|
| Helm | conda-forge | 2.4 s |
| Helm, where there is no micromamba | `go install` | 8 minutes of CPU |
| Pebble | `go install` | 31 s of CPU |

Neither is in `go.mod`. kubeconform was not used, since it downloads its schemas. The manifests went instead to conda-forge's kube-apiserver, controller manager and scheduler, version 1.34.3, with six made-up nodes in three zones and a script in the kubelet's place.
Relays were replaced 35 s and 30 s apart, and a change of keys replaced none. That run needs half a gigabyte of programs and three minutes, so it is not among the tests.

Two Debian 12 machines under QEMU's software emulation then booted from the file, with cloud-init 22.4.2 and systemd 252. That found two more faults:

1. A relay with `--acme` and no shared name did not start. The flag parser calls any embedded `Validate`, before the relay has added its own name. Every test had a shared name, or went around the parser.
2. With a bad flag the gateway restarted for ever, and cloud-init reported success. The script now watches the unit for 10 s, and fails with the program's own words.

After those, the relay drained in 4.1 s for a second set-up and in 2.7 s at a shutdown. The gateway kept its pilot through a second set-up, and through a shutdown until the pilot left.
The emulated gateway often decoded too slowly for a live picture, so that run says nothing of gaps. Debian's cloud-init is not installed for the tests either, since it would run at the developer's next boot.
