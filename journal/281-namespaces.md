# A namespace for each layer

`Credentials` and `InodeRecord` were each defined twice in `wutong`, which violates the one-definition rule.

Each layer now has a namespace, and names from other layers are qualified. Using-directives would have kept the change small,
but a reader could not have seen a type's layer. `base` and `runtime` stay in `wutong`, because `Task`, `Result` and `Buffer` are on
almost every line. Includes name the layer without its group, so a layer can change groups without an edit.

A precompiled header of the standard library was tried for build time: 7.7 s to 6.9 s for one file of `fs`, and `-O1` gave 7.6 s. Neither was kept.
