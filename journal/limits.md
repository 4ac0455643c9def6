# Limits
