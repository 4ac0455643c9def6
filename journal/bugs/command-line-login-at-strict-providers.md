# The command line's login failed under PKCE, and its renewal dropped parameters or never happened

Status: fixed

## How it showed

An independent check of outside services used a stand-in for three kinds of provider. One demanded PKCE, one chose the audience by a parameter, and one sent no `expires_in`. `drover login` or a later command exited with 1 at each.

## Cause

The device grant sent no challenge. The library's refresh sends no further parameters, and takes a token without an expiry to last for ever.

## Fix

The login sends a challenge. The session saves the parameters, and sends them with each renewal. Without `expires_in`, the token's own `exp` counts.

## Test

`cli`: `TestALoginWorksAndIsRenewedAtAStrictProvider`.

## Cost

None.
