"""One planted violation for each act that is made of short scenes. Importing this registers them."""
from plant import plant_answer

for place in [("commit-late", "edges"), ("commit-waits", "waiting-workers"), ("policy-alternate", "answered"), ("non-durable", "non-durable"),
              ("replace-dead", "replacement"), ("drain-votes", "zone-votes"), ("restore-holds", "restores"), ("backup-cut", "busy-backups"),
              ("migrate-attempts", "migrate-limits"), ("republish-keeps", "second-tries"), ("import-whole", "files"), ("key-withdrawn", "sign-on"),
              ("whole-ids", "links-1.0"), ("recovery-settings", "forgotten-policy"), ("recovery-waits", "forgotten-node"),
              ("refusal-charges", "refusals"), ("unawaited-result", "long-outage-1.0"), ("empty-in-transit", "leftovers"), ("restore-into", "restored-routes"),
              ("migrate-converts", "conversion"), ("wide-commit", "kept-jobs"), ("unattended-share", "dead-worker"), ("letters-bounded", "growing-letters"),
              ("restore-full", "restored-limits"), ("migrate-no-ttl", "older-than-ttl"), ("closed-letters", "endings"), ("mqtt-saved", "mqtt")]:
    plant_answer(*place)
