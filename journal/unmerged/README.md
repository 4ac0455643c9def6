# Work that is not merged

Each file is a series for `git am -3`. None is part of the product, since none is whole or measured yet.

| series | applies to | what it is | what it lacks |
|---|---|---|---|
