tideline_module(pgwire USES sql base)
