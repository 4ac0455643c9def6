# Tests that changed with the pace of drains

| test | change | why |
|---|---|---|
| `drover-lab await`, the check of the end | It lists the queues before and after the nodes' copies (`history.CheckEnd`). A queue that stood still gets the old check. One that moved must at once be clear of departed nodes, have three voters in distinct racks, and be held by the voters that stay. It gets the old check in a later round, and the end does not count until then. | The old check compared listings of different moments, so it failed while nodes were evened out after a drain. |
