# Carriers into the page
