# The keys are the flags of `drover serve`. Only name and rack differ from machine to machine.
name: n1
rack: r1
join: [n1.example.net:7672, n2.example.net:7672, n3.example.net:7672]

# With a certificate, HTTP becomes HTTPS. An empty amqp closes the port that has no TLS.
# tls-cert: /etc/drover/tls.crt
# tls-key: /run/credentials/drover.service/tls.key   # add LoadCredential=tls.key:/etc/drover/tls.key to the unit
# amqp-tls: ":5671"
# amqp: ""
