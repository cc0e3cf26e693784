image:
  # Build ../Containerfile, push it to your registry, and name it here.
  repository: ""
  # The default is the chart's version.
  tag: ""
  pullPolicy: IfNotPresent
  pullSecrets: []

# Pods ask for Nearwire with this `runtimeClassName`.
runtimeClass: nearwire

# Whether a namespace's label nearwire=on gives its new pods that class, and nearwire=off sends all its pods to TCP.
# For the second, each node's pod may list and watch namespaces.
namespaceLabels: true

# The agent's settings, with the keys of agent.toml, such as {budget: 512Mi, tcp.ports: [22]}.
# Here cgroup is /sys/fs/cgroup. Its programs stay until the node restarts, or `nearwire tickets detach` runs there.
settings: {}

fleet:
  # The UDP port on each node at which the agents tell each other of crashes. With 0, an upgrade keeps its port, and a
  # new installation takes 9742.
  port: 0
  # A Secret whose entry `key` has at least 32 bytes. Without it, the chart makes one. You must name one for
  # `helm template`, and so for Argo CD, where the chart cannot find the key that it has made before.
  existingSecret: ""

# A TCP port on each node for Prometheus, or 0 for none. It has no authentication, and shows pods' names,
# and which addresses and ports they talk to.
metricsPort: 0

monitoring:
  # Run a pod that serves the traffic between each pair of workloads as metrics, on its port 9741.
  traffic: false
  # Make a PodMonitor and a PrometheusRule with alerts, for the Prometheus operator.
  operator: false
  # More labels for those two, such as {release: prometheus}.
  labels: {}
  # Put a dashboard in a ConfigMap, for Grafana's sidecar.
  dashboard: false

node:
  # Where each node keeps the files that its pods use. They stay there after an uninstall.
  # If you change it later, also change BinaryName of the runtime nearwire in each node's containerd.
  folder: /opt/nearwire
  # Whether to attach the kernel hook that catches calls which go round Nearwire, where the kernel allows it.
  # It stays until the node restarts, or `nearwire backstop detach` runs there.
  backstop: true
  # Whether to add the runtime to containerd's configuration, and to restart containerd once for that.
  configureContainerd: true
  containerdConfig: /etc/containerd/config.toml
  restartContainerd: systemctl restart containerd

# The memory of the rings counts against the agent, so leave room for `budget` if you set a limit.
resources:
  requests:
    cpu: 100m
    memory: 320Mi

priorityClassName: system-node-critical
nodeSelector:
  kubernetes.io/os: linux
  kubernetes.io/arch: amd64
tolerations:
  - operator: Exists
