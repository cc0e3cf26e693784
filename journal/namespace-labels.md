# Labels on Kubernetes namespaces

## The problem

An operator had to edit and restart every workload to turn Nearwire on, and had no way to turn it off for one team's pods. Istio's ambient mode does both with a label.

## The choice

The two directions need different things, so they have a mechanism each. Only a new pod can get a runtime, while a running pod can go to TCP at any time.

| Direction | Mechanism | Size |
|---|---|---|
| `nearwire=on` | A mutating admission policy sets the pod's runtime class. The API server evaluates it, so nothing of ours is on the path of a pod's creation | 45 lines of YAML |
| `nearwire=off` | A small container beside each agent lists the namespaces with that label, and makes the agent's switches equal to the list. A watch only says when to list again | 30 lines of shell |

The agent learnt one thing: the switch `shop/` stands for every VM whose name begins so. A pod that starts later is therefore covered too.

## What was weighed and not built

- **A webhook** would work on every version of Kubernetes. It needs a server, a certificate and its renewal, and `helm template` would make a new certificate each time, as it did with the fleet's key.
- **Wrapping containerd's default runtime** would need no admission at all. But every pod of the node would then pass through our program, and that would need the labels before each start.
- **A client of the API inside the agent** would put TLS and HTTP into the process that must answer a crash within 2 s.

## What a second reader found

- The policy looked only at `nodeSelector`. A pod that asked for arm64 by a required affinity got the runtime class's amd64 as well, and could never have started.
- After any failure, each node asked the API server again in half a second. It now waits 3 to 7 s.

## What is tested, and what is not

`containers.kubernetes` runs both labels on Kubernetes 1.34, with RBAC on and the policy's beta API switched on. The chart prefers `v1` of that API where the cluster serves it, and we had no such cluster to test.
After a node's reboot, the pods of a namespace that is off can use rings until the container has listed the namespaces once.
