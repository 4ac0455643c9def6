# The keys are the flags of `drover serve`. Only name, zone and rack differ from machine to machine.
name: n1
# zone: z1
rack: r1
join: [n1.example.net:7672, n2.example.net:7672, n3.example.net:7672]

# With a certificate, HTTP becomes HTTPS. An empty amqp closes the port that has no TLS.
# tls-cert: /etc/drover/tls.crt
# Give the key a group of its own and mode 640, and add SupplementaryGroups=THAT_GROUP to the unit.
# Do not pass it as a credential: systemd copies those only at the start, so a reload would find the old key.
# tls-key: /etc/drover/tls.key
# amqp-tls: ":5671"
# amqp: ""

# MQTT has no port until you name one.
# mqtt: ":1883"
# mqtt-tls: ":8883"
# mqtt-ws: ":15675"
# mqtt-wss: ":15676"
