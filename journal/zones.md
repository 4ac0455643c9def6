# Zones above racks

## The problem

A node had only `--rack`. With six racks in three zones, an operator had to choose. Naming the racks let two copies of a queue
land in one zone: of the 20 ways to pick three of those racks, 12 do. Naming the zones as racks was safe, but then a real rack
could not be drained or rolled by its name.

## Options for placement

Compared by reasoning; only the last was built.

| option | verdict |
|---|---|
| A path of any depth, such as `region/zone/rack` | Rejected. Nobody has asked for a third level, and every message, flag and label would have to be generic. |
| A hard rule: never two copies in a zone | Rejected. With one zone down, no queue could be declared with three copies, and a dead node could not be replaced. |
| **One score for crowding, in which a copy in the same zone outweighs any number in the same rack** | Chosen. Every pass of the planner already compared one such number, so none needed a new rule. |

A rack without a zone is a zone by itself, so a cluster without zones gets the same plans as before.
Shares of copies are bounded by zones where several are open, and by racks otherwise.

## Choices at the edges

- **`--zone a --rack r1` selects that rack of that zone.** Names and racks add up in a selection, but adding up here would retire a whole zone for an operator who meant one rack.
  A rack's name that occurs in several zones is refused without its zone, for the same reason.
- **A node takes its first zone without `drover admit`,** since that overrules nothing. Until all nodes of a rack have restarted with the flag, the planner counts the others in the same zone.
  Otherwise one rack would look like two for that time.
- **One flag, `--allow-shared-racks`, accepts both kinds of sharing.** The refusal says which kind it is.
- **The zone is stored only under cluster version 3.** The older release would drop the field, and its copy of the metadata would differ. A node that was started with `--zone` joins again when the upgrade is finalized.
