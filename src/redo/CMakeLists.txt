tideline_module(redo USES pages)
