add_parts(.)
