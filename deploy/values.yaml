# Where you pushed the image that `make release` builds. It has no default.
image: ""
imagePullSecrets: []

# Keep five or more. With fewer, a pod that is killed beside a dead one can stop every queue
# until an operator acts. Six share the copies evenly over three zones.
replicas: 6

# What a queue's copies are spread over: zone or machine.
spreadOver: zone
# Kubernetes 1.35 and later copy the zone's label to each pod. This spreads copies over zones on an older one.
# It is off because a pod without the label would have no zone. Turn it on if yours copies the label too. See journal/helm-chart.md.
podsHaveZoneLabel: false

# Each pod asks for this much memory, and may use no more. Drover sizes its buffers by the limit.
memory: 4Gi
cpu: "2"

storage:
  size: 100Gi
  className: ""
  # A second, small volume lets a node notice that its data volume was restored from a snapshot. Leave it out of your backups.
  # If this is empty, a node notices that only when another node tells it.
  anchorSize: 1Gi

# A Secret with the keys `secret`, which the nodes share, and `password`, for the first administrator.
# If this is empty, the chart makes one. Name your own if you render the chart with `helm template`, as Argo CD does.
existingSecret: ""

init:
  # A Job founds the cluster when the chart is installed. It changes nothing if the volumes already hold one.
  enabled: true
  user: admin

tls:
  # A Secret of type kubernetes.io/tls. With it, AMQP is on port 5671, and HTTP becomes HTTPS.
  secretName: ""
  # This keeps port 5672 open beside 5671. It is off because passwords cross that port unencrypted.
  # Turn it on while clients change over. See journal/helm-chart.md.
  keepPlainAMQP: false

mqtt:
  # These let devices connect on port 1883, and browsers on 15675. With TLS the ports are 8883 and 15676.
  # They are off so that an upgrade opens no port. Turn one on if you have such clients. See journal/mqtt.md.
  enabled: false
  webSocket: false
  # This keeps the plain ports open beside those with TLS. It is off because passwords cross them unencrypted.
  # Turn it on while devices change over.
  keepPlain: false

service:
  type: ClusterIP
  annotations: {}

monitoring:
  # This adds a PodMonitor and alert rules for the Prometheus Operator, and a dashboard for Grafana's sidecar.
  # It is off because the install fails without that operator. Turn it on if you have it. See journal/helm-chart.md.
  enabled: false
  # The labels by which your Prometheus selects those.
  labels: {}

# More flags of `drover serve`, as environment variables.
extraEnv: []
extraVolumes: []
extraVolumeMounts: []
nodeSelector: {}
tolerations: []
